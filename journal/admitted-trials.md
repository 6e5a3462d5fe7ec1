# What this journal admitted, tried

Each way in, and each hang, that earlier entries left open is being tried on real processes.
