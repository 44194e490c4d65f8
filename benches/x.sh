exec 2>err.log
M=benches/service/measure.py; mkdir -p tr; export TRACE=$PWD/tr
printf 'seed=11\n[round]\nduration_s=6\n[banks]\ncount=600\nprocesses=30\n[arrival]\nburst_fraction=1.0\nburst_window_s=3.5\n' >s.toml
printf 'seed=11\n[cluster]\nthreads_per_verifier=3\n[round]\nduration_s=12\n[banks]\ncount=9000\nprocesses=32\n[arrival]\nburst_fraction=1.0\nburst_window_s=2\n' >k.toml
w=$1; shift
for v in "$@"; do echo -n "$v "; X=${v%:*} TOKIO_WORKER_THREADS=${v#*:} timeout 60 $M $w.toml | cut -c5-200| sed 's/turnaround/t/;s/written/w/'; python3 benches/stages.py tr; done
