# The price of a row

**A step reads each stream's KV cache once, whatever its rows. Each stage now measures that cost apart, and drafts are priced by it.**
