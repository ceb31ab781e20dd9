#!/bin/bash
# Writes and looks up with redis-cli. Needs a cluster with --dimension 2.
# Usage: redis-cli.sh HOST:PORT
set -euo pipefail

# Blobs are little-endian: item 1 has the vector (1.0, 0.0), and user 7 has (0.0, 0.0).
redis-cli -u "redis://$1" >/dev/null <<'EOF'
KNN.WRITE ITEMS "\x01\x00\x00\x00\x00\x00\x00\x00" "\x00\x00\x80\x3f\x00\x00\x00\x00"
KNN.WRITE USERS "\x07\x00\x00\x00\x00\x00\x00\x00" "\x00\x00\x00\x00\x00\x00\x00\x00"
KNN.SNAPSHOT
EOF

# Prints [snapshot, [[item IDs, scores]], cutoff time].
redis-cli -u "redis://$1" --json KNN.GET WITHSCORES WITHCUTOFF FORMAT TEXT USERS 7
