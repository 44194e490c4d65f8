# Exact counts were wrong for Arrow nulls, float32 and long ids

**Found by:** a model tester.

**Symptom:** The nulls of an Arrow dictionary column counted as its last category: 27 for 3. The category 0.1 counted nothing in a float32 column. A category of 19 digits also counted its neighbors.

**Cause:** Every column went through `numpy.asarray` and then float64, and so did the categories.

**Fix:** `_columns.py` reads all columns. It asks the column's own library for the nulls, through Narwhals, and converts only the other values. A narrow float is compared with categories and with the ends of a range in its own dtype. A list with an integer from 2^53 on is compared by its digits, and refuses a column of floats. The same reader found three more: a masked value of a vector was sent, and a list's time spans and complex numbers counted as numbers.

**Rejected:** pyarrow as the reader, which every bank would have to install.

**Cost:** the package depends on Narwhals, which is pure Python and has no dependency.

**Test:** `test_every_dtype_is_counted_exactly_or_refused` and `test_a_masked_value_of_a_vector_is_refused` in `python/tests/test_query_data.py`; `invalid_specifications_and_answers_are_named` in `crates/proofgate-query/tests/accuracy.rs`.
