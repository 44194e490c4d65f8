# A slow `load-model` lost a part of its model, and stalled the cluster

**Found by:** a model tester.

**Symptom:** The copy of a 100 MB model lasted several rounds of 2 s. The order succeeded, and the next sealed round never ended.

**Cause:** The small optimizer state was stored at once. Nothing referred to it until the order was logged, and two certificates later every coordinator deleted it.

**Fix:** A coordinator pins each blob of an order until the order is logged, or for twice the time after which the receiver no longer logs it. The blobs of a refused order stay on the disk for that long. A pin does not survive a restart, after which the blob has one round again. By the code, the first of two concurrent orders with a common blob also ends the pin of the second. That loses nothing: the second then names an old head of the chain, so it is signed and sent again, which copies and pins its blobs anew.

**Test:** `replacement::a_model_survives_the_rounds_that_end_before_its_order_is_logged` in the tests of operations.

**Cost:** Not measured.
