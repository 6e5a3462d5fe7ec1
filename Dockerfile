# docker build --tag relay .
# docker run --init -p 8000:8000 -v relay:/var/lib/relay relay serve toy --host 0.0.0.0
ARG BASE=debian:bookworm-slim

FROM ${BASE} AS build
RUN apt-get update && apt-get install --yes --no-install-recommends python3-venv
RUN python3 -m venv /opt/relay
WORKDIR /source
COPY requirements.txt ./
RUN /opt/relay/bin/pip install --no-cache-dir --requirement requirements.txt
COPY pyproject.toml README.md LICENSE ./
COPY src ./src
RUN /opt/relay/bin/pip install --no-cache-dir --no-deps .

FROM ${BASE}
RUN apt-get update && apt-get install --yes --no-install-recommends python3 ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --home-dir /var/lib/relay --create-home relay
COPY --from=build /opt/relay /opt/relay
ENV PATH=/opt/relay/bin:$PATH HOME=/var/lib/relay RELAY_STATE_DIR=/var/lib/relay/node
USER 10001
WORKDIR /var/lib/relay
# Keys, layers and logs. Kernels too: they are compiled for the processor that runs them, at the first start.
VOLUME /var/lib/relay
EXPOSE 8000 7400-7403 7400/udp 7403/udp
ENTRYPOINT ["relay"]
CMD ["serve", "toy", "--host", "0.0.0.0"]
