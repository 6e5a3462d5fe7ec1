"""The kinds of processor that tiles are compiled for, and the feature that each needs to run."""

import platform

from relay.backend.tiles.compiler import Processor

PROCESSORS = {
    "vnni": Processor("icelake-server", "+avx512f,+avx512bw,+avx512vnni,+avx2,+fma,+f16c"),
    "avx2": Processor("haswell", "+avx2,+fma,+f16c"),
    "neon": Processor("generic", "+neon,+dotprod"),
    "portable": Processor("x86-64" if platform.machine() == "x86_64" else "generic", ""),
}
NEEDS = {"vnni": "avx512vnni", "avx2": "avx2", "neon": "dotprod"}
