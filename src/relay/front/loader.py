"""Reads a spec's tokenizer and templates from its replica."""

from collections.abc import Iterable
from functools import partial
from pathlib import Path

from relay.cluster.joining.replica import Replica
from relay.front.prompt.served_model import ServedModel
from relay.front.request.preprocessor import Preprocessor
from relay.front.routes import open_preprocessor
from relay.options import listed


class Loader:
    def __init__(self, replicas: Iterable[str]) -> None:
        """Loads these now, so that the front's processes share their memory. Raises an error if all fail."""
        self._loaded, errors = dict[str, ServedModel](), []
        for replica in dict.fromkeys(replicas):
            try:
                self._loaded[replica] = self._load(replica)
            except Exception as error:  # It is tried again, and logged, once the others serve.
                errors.append(error)
        if errors and not self._loaded:
            raise errors[0]

    def open_preprocessor(self, replica: str) -> Preprocessor:
        return open_preprocessor(partial(self._load, replica))

    def _load(self, path: str) -> ServedModel:
        if path in self._loaded:
            return self._loaded[path]
        serving = (replica := Replica.load(Path(path))).serving
        return ServedModel(
            replica.open().quantized(serving.quantize, serving.kv_cache_dtype),
            listed(serving.served_model_name),
            serving.chat_template,
            serving.max_model_len,
            serving.override_generation_config,
        )
