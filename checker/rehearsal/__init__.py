"""Churn on a federation of its own, while nodes fail."""
