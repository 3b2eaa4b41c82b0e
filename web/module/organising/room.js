// A poll counts only so many ballots and so much weight. These are the sums of internal/net/client, and web/moduletest holds them to it.

/** @typedef {{voters: number, weight: number}} Size */

const mostVoters = 2 ** 20;
const mostPlaces = 2 ** 24;
const leastStandingSpare = 20;

/** @param {number} voters */
export const spareOf = (voters) => Math.max(0, Math.min(Math.ceil(voters / 10), mostVoters - voters));

/** A standing roll's places include those of members who have left. @type {(members: number, places: number) => number} */
export const standingSpareOf = (members, places) => Math.min(Math.max(Math.floor(members / 10), leastStandingSpare), mostPlaces - places);

/** Each spare voter has room for the mean weight. @type {(size: Size, spare: number) => Size} */
export const withSpare = ({ voters, weight }, spare) => ({ voters: voters + spare, weight: voters > 0 ? weight + Math.ceil((weight * spare) / voters) : spare });

/** @param {number} voters */
export const minBallotsOf = (voters) => Math.max(3, Math.min(Math.ceil(voters / 2), 10), Math.min(Math.ceil(voters / 20), 100));

/** Whether a request shows that its first voters have weights, which were then checked. @type {(spec: {rollSize?: number, maxVoters: number, maxWeight: number | string}) => boolean} */
export const showsWeights = ({ rollSize = 0, maxVoters, maxWeight }) => Number(maxWeight) > Number(rollSize) && Number(maxWeight) !== Number(maxVoters);

/** Whether a poll would count the ballots of all these voters. @type {(size: Size, spec: {maxVoters: number, maxWeight: number | string, unweighted?: boolean}) => boolean} */
export const fits = ({ voters, weight }, { maxVoters, maxWeight, unweighted = false }) => voters <= maxVoters && (unweighted || weight <= Number(maxWeight));
