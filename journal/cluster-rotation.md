# Principal components per cluster

## Problem

Each topic of `separated` spans its own 12 dimensions, so the index's global components pruned nothing inside a topic.
