"""How a machine gets its certificate, and then keeps up with its cluster."""
