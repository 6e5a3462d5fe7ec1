"""The routes under `/admin`, and the commands behind them."""
