"""The KV cache: pages, the prefix cache, and what recurrent and windowed layers keep beside them."""
