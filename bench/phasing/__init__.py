"""What bench/phases is made of."""
