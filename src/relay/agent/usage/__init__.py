"""The agent's part in the accounts: it keeps copies of usage, and answers for the totals."""
