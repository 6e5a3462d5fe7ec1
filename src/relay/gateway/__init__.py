"""The process that clients talk to.

`server` starts it and `app` puts its routes together: `api` for clients, `monitoring` for operators. Those
know the cluster only as `interface` describes it. Behind that, `dispatch` keeps the records and decides where
each goes, and `rings` does so over real links.
"""
