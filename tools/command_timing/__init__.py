"""Times every command through the text console, JSON lines, the library and the CLI."""
