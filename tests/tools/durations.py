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
    "ttl=1e3s",
    "[('ttl', Timedelta('0 days 00:00:01'))]",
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
    "[('ttl', Timedelta('0 days 00:00:00')), ('views', 5)]",
    'Films to watch tonight, "Deadline": 1h 30m, "Heat": 2h 50m',
    'Tracklist\n"Intro": 00:00:00\n"Expired": 00:03:12',
    'He said, "deadline": 2 weeks, no more',
    '[Music] He said, "deadline": 2 weeks',
    'A film ("Deadline", 1h 30m)',
]
# The key is also a word of prose, so only the container makes it a field.
CONTAINERS_WITH_DEADLINES = ["{'deadline': '2 weeks'}", "[('deadline', '2 weeks')]", '"deadline"=>"2 weeks"']
