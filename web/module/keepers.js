// Says who keeps a network, as internal/protocol/genesis/parties.go does.

/** @typedef {{names: string[], unnamed: number, foundedAlone: boolean}} Keepers */

const aloneMark = " (founded alone)";

/**
 * @param {string} networkName
 * @param {{timeMs: number, replicas: {key: string}[]}} era the present one
 * @param {{parties?: {name: string, replica: string}[]}} settings
 * @returns {Keepers}
 */
export function keepersOf(networkName, era, { parties = [] }) {
  const names = era.replicas.flatMap(({ key }) => parties.find(({ replica }) => replica === key)?.name ?? []);
  return { names: [...new Set(names)], unnamed: era.replicas.length - names.length, foundedAlone: era.timeMs === 0 && networkName.endsWith(aloneMark) };
}
