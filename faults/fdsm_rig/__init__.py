"""Clusters on this machine, and ways to harm them. The fault test and the audit both stand on it."""
