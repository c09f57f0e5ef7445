# Presence and witnesses at 30 million

## Witnesses in a peak
