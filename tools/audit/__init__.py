"""A black-box audit of the promises, which shares no code with the harness or its checker."""
