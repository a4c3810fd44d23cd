"""Churn on a federation of its own, while nodes fail or domains are upgraded."""
