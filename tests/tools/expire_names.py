"""Names and values of unread fields that `snapknn import` and the Kafka example must treat alike."""

EXPIRE_TIME_NAMES = [
    *("expires_at", "ExpiresOn", "EXPIRE-AT", "expiredat", "Expiration Date", "expiry", "expires", "exp"),
    *("expireTimeMs", "expire_ms", "expires_in_days", "clip_expires_at", "expiration_timestamp_utc"),
    *("ttl", "_ttl", "TTLSeconds", "meta.ttl", "timeToLive", "valid_until", "VALID_TO", "notAfter"),
    *("available_until", "deadline"),
]
ORDINARY_NAMES = [
    *("is_expired", "expired", "never_expires", "expired food", "expiry_policy", "experiment", "visible_to"),
    *("premiere_at", "end_ts", "bottle", "ttl_views", "created_at", "deadline_missed", "expat"),
]
CAPTIONS = [
    "use code SAVE10 (expires: 2096-12-31)",
    "add this DNS record\nType: A\nTTL: 3600",
    "icmp_seq=1 ttl=64 time=90 ms",
    '{"expires_at": 4000000000000}',
]
