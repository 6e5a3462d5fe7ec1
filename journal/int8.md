# A type that lets the integer units run

**`--quantize int8` multiplies 1.65 times as fast as Q8_0 with VNNI, and 1.8 times with AVX2, at Q8_0's quality.** Those are products of 64 rows on a Xeon Ice Lake.
