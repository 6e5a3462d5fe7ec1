"""From committed tokens to text, and from that to the bytes of a reply."""
