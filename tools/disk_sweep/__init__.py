"""Seeded disk damage on the real processes of a directory."""
