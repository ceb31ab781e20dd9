#!/bin/bash
# Writes and looks up with redis-cli. Needs a cluster with --dimension 2.
# Usage: redis-cli.sh HOST:PORT
set -euo pipefail

# Item 1 has the vector (1, 0), and user 7 has (0, 0).
redis-cli -u "redis://$1" >/dev/null <<'EOF'
KNN.WRITE FORMAT TEXT ITEMS 1 1,0 USERS 7 0,0
KNN.SNAPSHOT
EOF

# Prints [snapshot, [[item IDs, scores]], cutoff time].
redis-cli -u "redis://$1" --json KNN.GET WITHSCORES WITHCUTOFF FORMAT TEXT USERS 7
