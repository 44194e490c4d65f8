# Idle connections to the monitoring port used up a node's files

- **Found by** a model tester.
- **Symptom.** `disk_error: Too many open files`.
- **Cause.** The HTTP server had no limit on connections, and no timeout.
- **Fix.** It keeps 32 connections, closes the oldest for a further one, and closes any after 10 s without a request.
- **Test.** `idle_connections_to_the_monitor_make_way_for_newer_ones`.
- **Cost.** Not measured.
