"""Text values that `snapknn import` and the Kafka example must judge alike."""

DURATIONS = ["7 days", "1 Hour", "30mins", "0.5 d", "1h30m", "0 days 01:00:00", "01:30:00", "P7D", "P0DT1H"]
TEXTS_WITH_DURATIONS = [
    *(f"{{ttl={duration}}}" for duration in DURATIONS),
    "lang=en;ttl=7 days",
    "ttl=P7D lang=en",
    "ttl=60 min_age=3",
    "ttl=60 days=3",
    "a: b\nttl: 2 weeks # at most",
    "Map(a -> b, ttl -> 7 days)",
    "[('ttl', '7 days')]",
    "[('ttl', Timedelta('7 days 00:00:00'))]",
    '"ttl"=>"7 days"',
    "<ttl>P7D</ttl>",
]
TEXTS_WITHOUT_DURATIONS = [
    "{length=7 days}",
    "{ttl=0 days}",
    "{ttl=PT0S}",
    "{expired_film=35mm}",
    "{expired_film=3D}",
    "{expired_film=P3200}",
    "{deadline=7 dwarfs}",
    "Deadline: 7 days",
    "my deadline = 2 hours",
    "the_deadline_guy: 3 days ago",
    "the_deadline_guy: PS",
]
